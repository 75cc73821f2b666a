package io.tidemark.cli.stream;

import io.tidemark.protocol.Names;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.TypeConversionException;

/** When {@code read --commit} checkpoints a record. */
enum CommitMode {
  /** Once a terminal or a regular file has it, or the command of {@code --exec} has succeeded. */
  ON_DELIVERY,
  /** Once standard output of any type has taken it, even if a later process loses it. */
  ON_WRITE;

  /** Takes a mode only after an equals sign, so that the log's name may follow a bare {@code --commit}. */
  static final class Parser implements IParameterPreprocessor, ITypeConverter<CommitMode> {
    @Override
    @SuppressWarnings("JdkObsolete") // picocli's interface has a Stack.
    public boolean preprocess(Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
      if (!"=".equals(info.get("separator"))) {
        arguments.push("on-delivery");
      }
      return false;
    }

    @Override
    public CommitMode convert(String text) {
      return switch (text) {
        case "on-delivery" -> ON_DELIVERY;
        case "on-write" -> ON_WRITE;
        default -> throw new TypeConversionException(Names.quote(text) + " is neither on-delivery nor on-write");
      };
    }
  }
}
