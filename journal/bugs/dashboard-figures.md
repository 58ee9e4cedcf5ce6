# Dashboard figures

Found by independent model-run tests of 965defd. `qblock status` and the metrics share most of these figures.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Draining an idle node gave "full in 1.3 min" | Moved copies counted as growth | Nodes count the bytes that change class, and growth excludes them and all received copies | `excludes_moved_copies_from_growth` |
| Growth was halved after a deletion | The average restarted only below the window's minimum | It restarts after a decrease of a tenth of the growth before it | `reports_growth_that_follows_deletion_of_part_of_earlier_growth` |
| "Restored in 12 s" while nothing moved | The rate covered a minute | It is zero after 10 s without repair | `reports_no_repair_rate_once_repair_has_stalled` |
| 24 MiB exclusive on a volume of 8 MiB, for 202 s | A scan was reused for 100 times its duration, which included one node's pause | The median over the nodes counts | `measures_snapshots_again_soon_after_one_node_was_paused` |
| A deleted volume under a current time | The usage sample had no age | The dashboard drops an old sample, and the metrics a deleted volume | `omits_deleted_volume_from_metrics_and_outdated_usage_from_dashboard` |
| Volume sizes shrank with each unreachable node | The sum was always divided by three | It is divided by the members that answered. The metrics are absent if a group has none | `keeps_volume_sizes_with_unreachable_nodes_and_omits_them_without_any` |
| "2.5 min" until full, 15 s before it | The tile did not say that its rate is an average | It does, as does `status` | `shows_unknown_values_as_unknown_and_old_data_as_old` |
| Pools and holds vanished without a leader | Unknown was shown as empty | They are shown as unknown | The same |

A drain of real processes did not show the false growth in one attempt, so its test replays reports.

## Cost

While nodes are unreachable, volume sizes and write rates are estimates. A sudden rise in growth still takes a minute to show in full.
On a large node, the split between a volume's own bytes and its snapshots' still lags by 100 times the duration of a scan.
