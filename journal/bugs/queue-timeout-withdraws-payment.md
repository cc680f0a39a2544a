# A timeout withdrew a payment of the Python queue

**Found by** a model tester of open leads. With a locked store, one of two calls that timed out was never paid, against the docstring.

**Cause.** A call that ended removed its unstored request.

**Fix.** The request stays until it is stored. That is bounded by 65,536 requests and by `close`, so both languages' docstrings say that an unstored payment needs another call.

**Test.** `test_cancelled_call_withdraws_no_payment`.
