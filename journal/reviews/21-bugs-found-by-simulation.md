# Bugs that the simulator found

Seeds change their meaning with every commit, so they are given only to show how rare each bug was. Tests are in
`SimulatedClusterTest` unless noted. No run showed an acknowledged record changed or lost; bugs 1 and 7 could have led
to that with further faults.

| # | Bug | Found by | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | A start that failed between creating the data directory and flushing its parent left the entry unflushed forever. A power loss could drop the whole directory | `CommitIsDurable`, seed 27 of the first 100 | Flush the ancestors when the identity is created | yes |
| 2 | If most voters stopped between the commit of a log's creation and the creation of their files, all restarted as lost. The log could neither elect a leader nor be deleted | `Progress`, 57 of 3,025 seeds once logs were created under faults | The file `highest-log-id` tells "never had" from "lost" | yes |
| 3 | A leader with a hung disk and one reachable follower kept its term forever: heartbeats need no disk, and the handover waited for a commit | Progress with a bare majority, 1 of 3,025 | A leader without progress steps down | yes |
| 4 | The same for a leader whose reads hung during replay | The same, 1 of 3,025 | The same | none of its own |
| 5 | A deleted log whose descriptor was unreadable kept its files | `Progress`, 1 of 3,025 | Delete by id, with or without a replica | yes |
| 6 | A replica that had lost its first segment and that segment's checkpoint started above the floor, served nothing and repaired nothing | `OrderedWatermarks`, about 1 of 3,000 | `GapService` copies it anew | yes |
| 7 | As leader, that replica sent its checkpoint to a lagging follower, which then lacked the same records | `OrderedWatermarks`, 1 of 10,000 | No checkpoint from an unverified start above the floor | none |
| 8 | As leader, that replica looped forever in the eviction planner, which hung its event loop | A campaign that never ended, 1 of 40,000 | End the loop when the target cannot fall | `RetentionPlannerTest` |
| 9 | The only intact copy of an entry was on a recovering replica. It would not serve the repair before it rejoined, and could not rejoin before the repair | `Progress`, 1 of 20,000 | The request names a committed position | yes |
| 10 | Damage below the floor, which no peer could supply, hid a missing segment above it | `Progress`, 1 of 20,000 | The peer answers from its first entry | none |
| 11 | Damage in an applied entry stopped the scan for the next one. The peers had deleted it, and replay never continued | `Progress`, 1 of 20,000 | Restart, which cuts the log | none |
| 12 | A deletion failed with `UNKNOWN_LOG` when another had just completed | `Progress`, 1 of 20,000 | Treat it as success | none |
| 13 | A leader whose deletions hung refused every append | Progress with a bare majority, 1 of 20,000 | It steps down | yes |

The tests were written after the fixes, and were not run against the unfixed code.

## Options that were rejected

- Bug 2: a second catalog record that confirms a creation, with unconfirmed logs abandoned. A node resolves a log from
  its own disk when the metadata log has no quorum, so an unconfirmed log could already hold acknowledged records. The
  chosen fix leaves one case: a majority whose disks were each emptied earlier, and which all stop before they create
  the new log's files. That needs `trust-disks`, and the recovery check plays the operator for exactly that state.
- Bugs 3 and 4: relaxing the conditions of the handover. The leader's own disk need not be the hung one, and the chosen
  target may be unable to win.
- Bug 6: discarding the log during recovery. An operator who removes the oldest files on all nodes would then lose the
  rest too. The replica now discards its files only after a peer has shown that it can serve from the floor.
- Bug 7: never sending a checkpoint above the applied floor. A new leader may need that follower to commit before it
  can replay its floor entry.

## Failures that were errors of the checks

The checks see a node between tasks, and one task can apply many entries. Each of these was traced before the check
was changed.

- A failure named a snapshot that existed only within one task of the leader. States of lagging replicas now count as
  published, and the answer to a command may name an unseen snapshot.
- The required snapshot kinds were removed, the log was cut and the kinds were restored in one task. That check now
  skips steps with a policy change.
- The leader of a deleted log committed once more after its node had ceased to list it. It is now followed until it stops.
- A corrupted node reported an entry as durable, and its recovery then cut the log at older damage. Its loss now dates
  from that recovery. Damage is compared with the time of the append, not of the first send.

## The million-seed campaigns

The first, on `440bf46`, had 59 failures, and five of its 50 ranges never ended (probably bug 8). Besides bugs 11 and 13 and
the errors of the checks above, it and a partial second one showed:

| Bug | Seeds | Fix |
| --- | --- | --- |
| `highest-log-id` assumed that logs open in order, so an undamaged node reported a skipped log as lost | 5 | Record the skipped ids |
| A leader with a stalled disk kept choosing the same cut-off follower for its handover | 1 | Rotate the target |
| Two replicas with the longest logs and hung reads won every election in turn | 1 | No campaign while a read hangs |
| A follower that restarted every second counted as progress, so a blocked leader stayed | 1 | Count only new durable indexes |

Two more were errors of the test. The generator emptied a majority of a log's voters while its deletion still needed a
leader (6 seeds), and the progress check took a refusal for space after an unanswered attempt for a lack of progress (2).
A storage property also assumed that a truncation is atomic; a power loss can leave some of the removed entries, which
consensus tolerates.

Seeds 1 to 1,000,000 then passed on `0f16710`.
