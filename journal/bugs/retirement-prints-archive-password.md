# `mesa recover retire` printed an archive URL's password and path

**Found by** a model tester of the libraries.

**Cause.** Its report listed the removed `archive_addresses` unchanged, as text and as JSON.

**Fix.** The command redacts them before it prints either form.

**Test.** `test_retirement_shows_only_the_host_of_an_archive`.
