package io.tidemark.cli;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Help that lists a subcommand's own options, which the nine common ones would otherwise outnumber. */
final class CommandHelp extends Help {
  CommandHelp(CommandSpec spec, ColorScheme colorScheme) {
    super(spec, colorScheme);
  }

  @Override
  protected Ansi.Text createDetailedSynopsisOptionsText(Collection<ArgSpec> done, Comparator<OptionSpec> optionSort,
      boolean clusterBooleanOptions) {
    return createDetailedSynopsisOptionsText(done, listOwnOptions(), optionSort, clusterBooleanOptions);
  }

  @Override
  public String optionList() {
    return optionListExcludingGroups(listOwnOptions());
  }

  @Override
  public String footer(Object... parameters) {
    return super.footer(parameters) + (commandSpec().parent() == null
        ? ""
        : "\nCommon options: --json, --timeout, --cluster, --bootstrap and credentials; see 'tidemark --help'.\n");
  }

  private List<OptionSpec> listOwnOptions() {
    return commandSpec().options().stream().filter(option -> !option.inherited())
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
