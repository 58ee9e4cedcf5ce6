# The losses of a volume in the trash cannot be accepted

Found by an independent model-run test of the recovery procedures.

`status` and `loss list` named `disk/trash-2`, but `loss list NAME` and `loss accept` did not find it, so the cluster stayed degraded. The controllers allowed the command; the client's lookup omitted the trash.
Both commands now find it. `--zeros` must write, so it asks for a restore first. `losses::accepts_losses_of_volume_in_trash` shows it on real processes.
