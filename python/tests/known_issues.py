"""Expected failures. Each test shows one open bug, and fails CI once that bug is gone."""

import pytest


class KnownIssueError(Exception):
    """The effect of a known bug. Any other exception, such as a failed assertion, fails the test."""


known_issue = pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="an open bug")
