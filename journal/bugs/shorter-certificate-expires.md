# A shorter certificate expires unrenewed

Found by an independent model-run test of disk and clock faults.

After a renewal, a process slept for a hundredth of its previous certificate's lifetime. If the authority's `--lifetime` had been shortened below that, the new certificate expired first.
The interval now follows the current certificate. `tests/bugs/operator/shorter_certificate_expires_unrenewed.py` shows it.
