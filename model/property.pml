/* Shared definitions. A model checks all its safety properties, or only PROPERTY if that is defined. */

#define COVERAGE_BASE 100 /* Identifiers from here on are coverage goals, checked only when selected. */

#ifdef PROPERTY
#define is_checked(property) ((property) == PROPERTY)
#else
#define is_checked(property) ((property) < COVERAGE_BASE)
#endif

hidden byte property_holds;

#define check_property(property, condition) \
  property_holds = (!is_checked(property) || (condition)); \
  if \
  :: !property_holds -> printf("violated: "); printf(#property); printf("\n") \
  :: else \
  fi; \
  assert(property_holds)

#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define get_bit(position) (1 << (position))
#define has_bit(mask, position) (((mask) >> (position)) & 1)
#define count_bits(mask) (has_bit(mask, 0) + has_bit(mask, 1) + has_bit(mask, 2) + has_bit(mask, 3) + has_bit(mask, 4))
