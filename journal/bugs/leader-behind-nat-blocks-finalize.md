# A leader behind a NAT blocks the finalization

Open. Found by an independent model-run test of the controllers. No fix has been tried.

If the leader cannot connect to its own advertised address, `upgrade finalize` calls it down while the health is `ok`. By reading, it sends its own process report over the network, and should record it directly.
`tests/bugs/controllers/leader_behind_nat_blocks_finalize.py` is expected to fail.
