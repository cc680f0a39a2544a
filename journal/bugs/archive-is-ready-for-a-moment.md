# A catching-up archive was `ready` for a moment

- **Found by** a model's run of CI: `an_intermediary_cannot_make_an_archive_serve_an_outdated_finalized_read` saw `ready`, and got `catching_up` two reads later.
- **Cause, by reading.** Each report had to be recent when it arrived, but the reports of over 1/3 of the stake count together. A recent one could complete a set whose oldest was about to expire.
- **Fix.** A catch-up ends only if all necessary reports are at most 5/8 of the stall timeout old, so `ready` lasts at least 750 ms.
- **Test.** `a_catch_up_ends_only_if_no_necessary_report_is_about_to_expire`.
