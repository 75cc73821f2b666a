# A sharing log refused appends while its larger budget was on the way

**Found by** an independent model-run test with a few hundred logs, an overloaded cluster and a killed rack.

**How it showed.** Appends failed with `DISK_FULL`; one log needed 1.1 MiB of a budget of 1.0 MiB.

**Cause, by reading.** A new controller fences every log on a node before one of them may grow. A full log waited only 5 s
for that. A simulation that delays the budget by 12 s shows the same error; the original run was not repeated.

**Fix.** A full log that can grow defers only the refusal to 20 s. Its producers retry meanwhile, and evictions are not
delayed. The error names the controller. A later budget ends the refusal, as before.

**Cost.** Without a controller, such a log answers `OVERLOADED` for 20 s before `DISK_FULL`. A controller that takes longer
still causes refusals.

**Test.** `LateBudgetTest`.
