"""Checks the links of the manual, the changelog and the journal."""

import re
from collections import Counter
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
CODE_BLOCK = re.compile(r"```.*?```", re.DOTALL)


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)$", read_prose(page), re.MULTILINE)
    names = Counter(re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings)
    return [f"{name}-{index}" if index else name for name, count in names.items() for index in range(count)]


def list_broken_links() -> list[str]:
    broken_links = []
    for pattern in "*.md", "docs/*.md", "journal/**/*.md":
        for page in REPOSITORY.glob(pattern):
            for path, anchor in re.findall(r"\]\(([^:)#\s]*)(?:#([^)\s]+))?\)", read_prose(page)):
                target = page.parent / path if path else page
                if not target.exists() or (anchor and anchor not in list_anchors(target)):
                    broken_links.append(f"{page.relative_to(REPOSITORY)}: {path}#{anchor}")
    return broken_links


def test_every_relative_link_has_a_target() -> None:
    assert list_broken_links() == []


def test_the_index_lists_every_page() -> None:
    index = (REPOSITORY / "docs/README.md").read_text()
    unlisted = [page.name for page in REPOSITORY.glob("docs/*.md") if f"]({page.name})" not in index]
    assert unlisted == ["README.md"]
