# Journal

What was tried, what failed and what was chosen. An entry describes the code of its time, under the class names of that time;
[docs/](../docs) describes it today. [open-work.md](open-work.md) lists what is unfinished or unexplained.

| Directory | Contents |
| --- | --- |
| [decisions](decisions/README.md) | One entry per design decision. Entries 01 to 05 precede the first commit |
| [measurements](measurements/README.md) | Profiles, comparisons and runs at scale |
| [reviews](reviews/README.md) | Independent checks of the promises, tests and design |

## Bugs

One entry per bug or kind of bug found after release 0.1.0: how it showed, its cause, its fix and its test.

| Area | Contents |
| --- | --- |
| [archive](bugs/archive) | Instances, pins and restores from the archive |
| [cluster](bugs/cluster) | Leadership, clocks, the catalog and the controller |
| [consumers](bugs/consumers) | Readers, checkpoints and projections |
| [interfaces](bugs/interfaces) | The command line, HTTP, the console and metrics |
| [kafka](bugs/kafka) | The Kafka listener and stock clients |
| [resources](bugs/resources) | Memory, descriptors and overload |
| [restores](bugs/restores) | Restored, emptied and copied disks, and the identity of a cluster |
| [retention](bugs/retention) | Budgets, cuts, evictions and decisions |
| [security](bugs/security) | Certificates, rights and untrusted text |
| [sessions](bugs/sessions) | Appends, sessions and record numbers |
| [snapshots](bugs/snapshots) | Publishing, storing and replacing snapshots |
| [storage](bugs/storage) | Files, recovery and repair |
| [upgrades](bugs/upgrades) | Format versions and rolling upgrades |
