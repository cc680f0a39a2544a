"""Reads the hosts file, which gives each host its site and its role."""

import re
from dataclasses import dataclass
from pathlib import Path

ROLES = ("validator", "gateway", "load", "checker")
NODE_ROLES = ("validator", "gateway")


class BenchmarkError(Exception):
    """A failure that is reported without a traceback."""


@dataclass(frozen=True)
class Host:
    name: str
    site: str
    role: str


def expand_range(pattern: str) -> list[str]:
    match = re.fullmatch(r"(.*)\{(\d+)\.\.(\d+)\}(.*)", pattern)
    if match is None:
        return [pattern]
    return [f"{match[1]}{number}{match[4]}" for number in range(int(match[2]), int(match[3]) + 1)]


class Hosts:
    """All hosts, in the order of the file."""

    def __init__(self, path: Path) -> None:
        self.all: list[Host] = []
        for number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
            fields = line.partition("#")[0].replace(",", " ").lower().split()
            if not fields:
                continue
            if len(fields) != 3 or fields[2] not in ROLES:
                raise BenchmarkError(
                    f"{path}, line {number} is {line!r}, expected HOST SITE ROLE with a role in {ROLES}"
                )
            for name in expand_range(fields[0]):
                if any(host.name == name for host in self.all):
                    raise BenchmarkError(f"{path}, line {number} repeats the host {name}")
                self.all.append(Host(name, fields[1], fields[2]))
        for role in ("validator", "load"):
            if not self.select_hosts(role):
                raise BenchmarkError(f"{path} has 0 hosts with the role {role}, expected at least 1")
        if (checker_count := len(self.select_hosts("checker"))) != 1:
            raise BenchmarkError(f"{path} has {checker_count} hosts with the role checker, expected 1")

    def select_hosts(self, *roles: str, site: str | None = None) -> list[Host]:
        """Returns the hosts of the first of `roles`, then those of the second, and so on."""
        return [host for role in roles for host in self.all if host.role == role and site in (None, host.site)]

    def find_host(self, name_or_index: str) -> Host:
        for index, host in enumerate(self.all):
            if name_or_index.lower() in (host.name, str(index)):
                return host
        raise BenchmarkError(f"the host is {name_or_index!r}, expected a listed name or an index below {len(self.all)}")
