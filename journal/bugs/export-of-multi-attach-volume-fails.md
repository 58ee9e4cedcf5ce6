# The export of a multi-attach volume with two writers fails

Found by an independent model-run test of the clients.

27 of 60 exports ended with "the volume may have changed". The export took a temporary snapshot only if the volume had a holder, and there is none during each hand-over.
A multi-attach volume with an attachment ID or a writer's claim now always gets the snapshot. `image::exports_multi_attach_volume_whose_guest_does_not_hold_it_at_start` shows it on real processes.
