"""Extracts the code, links and anchors of the Markdown pages."""

from __future__ import annotations

import re
import textwrap
from dataclasses import dataclass
from pathlib import Path

from local_cluster import REPOSITORY_ROOT

FENCED_BLOCK = re.compile(r"^ *```(\w*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)
HEADING = re.compile(r"^#+ (.*)$", re.MULTILINE)


@dataclass(frozen=True)
class CodeBlock:
    heading: str
    language: str
    code: str


class Page:
    def __init__(self, path: Path | str) -> None:
        """A relative `path` starts at the repository root."""
        self.path = REPOSITORY_ROOT / path
        self.text = self.path.read_text()
        self.prose = FENCED_BLOCK.sub("", self.text)

    def get_blocks(self) -> list[CodeBlock]:
        return [CodeBlock(HEADING.findall(FENCED_BLOCK.sub("", self.text[:match.start()]))[-1],
                          match[1], textwrap.dedent(match[2]))
                for match in FENCED_BLOCK.finditer(self.text)]

    def get_code(self, language: str, heading: str | None = None) -> list[str]:
        """Returns the blocks in `language`, of the page or of one section. There must be one."""
        blocks = [block.code for block in self.get_blocks()
                  if block.language == language and heading in (None, block.heading)]
        assert blocks, f"{self.path} has no {language} block under the heading {heading}"
        return blocks

    def get_inline_code(self) -> list[str]:
        return [" ".join(code.split()) for code in re.findall(r"`([^`]+)`", self.prose)]

    def get_link_targets(self) -> list[str]:
        return re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`]+`", "", self.prose))

    def get_anchors(self) -> set[str]:
        """Returns the anchors that GitHub derives from the headings."""
        return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
                for heading in HEADING.findall(self.prose)}


def list_manual_paths() -> list[Path]:
    return sorted([*REPOSITORY_ROOT.glob("*.md"), *REPOSITORY_ROOT.glob("docs/**/*.md")])
