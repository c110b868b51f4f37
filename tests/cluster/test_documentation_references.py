"""Every link, command, option and script that the manual names exists."""

import re

import pytest

from documentation import Page, list_manual_paths
from help_text import get_help_text, get_subcommands
from local_cluster import REPOSITORY_ROOT

COMMAND = re.compile(r"(?:^|bin/|\s)(ridgeway(?:d|-bench|-simulate)?) ([^|>;#&]*)")

for_each_page = pytest.mark.parametrize("page", [Page(path) for path in list_manual_paths()],
                                        ids=lambda page: page.path.name)


def find_command_errors(program, argument_text):
    command = [program]
    help_text = get_help_text(program)
    for word in argument_text.split():
        subcommands = get_subcommands(*command)
        if word in subcommands:
            command.append(word)
            help_text += get_help_text(*command)
        elif subcommands and re.fullmatch(r"[a-z][a-z-]*", word):
            return [f"{' '.join(command)} has no subcommand {word}"]
    options = re.findall(r"(?<![\w-])--?[a-z0][\w-]*", argument_text)
    return [f"{' '.join(command)} has no option {option}" for option in options
            if not re.search(rf"(?<![\w-]){option}(?![\w-])", help_text)]


def list_command_lines(page):
    lines = page.get_inline_code()
    for block in page.get_blocks():
        if block.language == "sh":
            lines += block.code.replace("\\\n", " ").splitlines()
    # The tables leave out the program's name. "-u ridgeway" and "-g ridgeway" name the account.
    return [f"ridgeway {line}" if line.split()[0] in get_subcommands("ridgeway") and " " in line
            and page.path.name in ("command-line.md", "operations.md")
            else re.sub(r"-[ug] ridgeway", "", line) for line in lines if line.strip()]


@for_each_page
def test_links_resolve(page):
    broken_targets = []
    for target in page.get_link_targets():
        if "://" in target:
            continue
        relative_path, _, anchor = target.partition("#")
        path = page.path.parent / relative_path if relative_path else page.path
        if not path.exists() or (anchor and anchor not in Page(path).get_anchors()):
            broken_targets.append(target)
    assert broken_targets == []


@for_each_page
def test_commands_and_options_exist(page):
    assert [error for line in list_command_lines(page)
            for program, argument_text in COMMAND.findall(line.replace("\\|", " "))
            for error in find_command_errors(program, argument_text)] == []


@for_each_page
def test_scripts_and_examples_exist(page):
    paths = re.findall(r"(?<![\w/])(?:scripts|examples|\.ci)/[\w.-]*\w", page.text)
    assert [path for path in paths if not (REPOSITORY_ROOT / path).exists()] == []


def test_unknown_commands_and_options_are_detected():
    assert find_command_errors("ridgeway", "admin split /a --fragments 3 --json") == []
    assert find_command_errors("ridgeway", "admin split /a --fragment 3")
    assert find_command_errors("ridgeway", "admin splice /a")


def test_readme_links_to_every_page():
    linked_paths = {target.partition("#")[0] for target in Page("README.md").get_link_targets()}
    page_paths = {str(path.relative_to(REPOSITORY_ROOT))
                  for path in REPOSITORY_ROOT.glob("docs/**/*.md")}
    assert page_paths - linked_paths == set()


def test_manual_names_every_command():
    text = "".join(" ".join(Page(path).text.split()) for path in list_manual_paths())
    commands = [f"{group} {name}".strip() for group in get_subcommands("ridgeway")
                for name in get_subcommands("ridgeway", group) or [""]]
    assert [command for command in commands
            if not re.search(rf"(`|ridgeway ){command}\b", text)] == []
