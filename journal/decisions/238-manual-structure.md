# 238 The structure of the manual

## Problem

Every fix had added its case to the manual. It had 56,000 words by `wc -w`, no glossary and no first page, and a design
review quoted sentences that could not be understood without the bug behind them. The README was half known issues, and
the performance page had 7,800 words of runs from a dozen commits.

## Options

| Option | Words | Verdict |
| --- | --- | --- |
| Only sort the pages into `guide`, `reference` and `internals` | 56,000 | Done first, so that other changes could use the new paths. It fixed nothing: most pages mixed all three kinds |
| Split each subject by kind, and write each part anew | 35,000 | Chosen. The Kafka guide has 620 words instead of 3,570, and its reference 1,650 |
| Generate the reference from `--help`, the settings' enum and OpenAPI | Not built | The enum has defaults but no descriptions. The pages point to `--help` and OpenAPI instead of repeating every option |

## What left the manual

- Past runs went to [entry 237](../measurements/237-runs-before-0.3.0.md), 6,400 words fewer.
- Thresholds of heuristics that a user can neither set nor observe, such as the backoffs of routes and the order of
  successors. They stand in the code.
- Test class names beside each promise. The checker's verdicts stay, and the failure catalogue names the tests.
- Facts that stood on several pages, such as the effects of a restore.

## Checks

A script compared the identifiers of the old and the new pages. The first draft had lost the JSON keys of commands, the
names of the benchmark's violations and some HTTP headers, which stood nowhere else; they were put back. Running the
guide's commands on local clusters found one omission, which the old page had too: the archive also limits a cut.

The build had kept the jars of version `0.1.0-SNAPSHOT` in `cli/target/lib`, so a class path of `lib/*` would have mixed
two versions. It now deletes them.
