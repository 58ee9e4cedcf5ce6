# The package locks its services out of an existing directory

Found by an independent model-run test of the platform.

`postinst` left the creation of `/var/lib/qblock` to `adduser`, and then set its mode to 700. `adduser` changes no existing directory, such as a mount point, so that stayed root's, and it creates none for an existing user.
`install -d` now sets the owner and mode in every case. `tests/bugs/operator/postinst_assumes_adduser_creates_home.py` shows it.
