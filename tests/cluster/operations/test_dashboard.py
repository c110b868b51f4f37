"""The dashboard in headless Chromium."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

import ridgeway
from http_pages import fetch_dashboard_data, fetch_page, get_dashboard_url
from local_cluster import LocalCluster, wait_until

# Each name, and the text that the page must show for it.
HOSTILE_NAMES = {
    "<img src=x onerror=alert(1)>": "<img src=x onerror=alert(1)>",
    "<script>document.title=1": "<script>document.title=1",
    "'><svg onload=alert(1)>&amp;": "'><svg onload=alert(1)>&amp;",
    "__proto__": "__proto__",
    "line\nfeed\x1b\u202e": "line\\nfeed\\x1b\\u202e",
    "byte\udcff données": "byte\\xff données",
}


class Browser:
    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def open_dashboard(self, cluster: LocalCluster) -> None:
        self.driver.get(get_dashboard_url(cluster))
        wait_until(lambda: self.get_text("#source"), "the first snapshot")

    def find_element(self, selector: str) -> Any:
        return self.driver.find_element("css selector", selector)

    def get_texts(self, selector: str) -> Any:
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((item) => item.textContent)",
            selector)

    def get_text(self, selector: str) -> Any:
        return self.get_texts(selector)[0]

    def wait_for_refresh(self) -> None:
        source = self.get_text("#source")
        wait_until(lambda: self.get_text("#source") != source, "the next snapshot")


@pytest.fixture
def browser(tmp_path: Path) -> Iterator[Browser]:
    chromium_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    assert chromium_path and driver_path, "run scripts/install-dependencies test"
    options = webdriver.ChromeOptions()
    options.binary_location = chromium_path
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    # The sandbox does not start as root, in a chroot, or in most containers.
    for argument in ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
                     "--disable-background-networking", "--disable-component-update",
                     "--disable-sync", "--disable-dev-shm-usage", "--no-sandbox",
                     f"--user-data-dir={tmp_path}", "--window-size=1600,1600"):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service(driver_path), options=options) as driver:
        yield Browser(driver)
        assert [line for line in driver.get_log("browser")
                if line["source"] != "network" and "favicon" not in line["message"]] == []


def create_hot_directory(cluster: LocalCluster, browser: Browser, path: str) -> None:
    """Creates `path` on shard 2, and reads it until the open dashboard lists it."""
    client = ridgeway.Client(cluster.config_path)
    client.mkdir(path, parents=True, exist_ok=True)
    cluster.run("admin", "migrate", path, "--to", 2)

    def is_listed() -> bool:
        for index in range(100):
            client.lookup_many([f"{path}/{index}"])
        return path in browser.get_texts("#directories .long")

    wait_until(is_listed, "the row of the hot directory")


def test_hot_directory_shows_its_shard_and_the_shard_its_leader(
        cluster: LocalCluster, browser: Browser, directory: str) -> None:
    browser.open_dashboard(cluster)
    leader = cluster.run_json("status", "--wait")["shards"][1]["leader"]
    create_hot_directory(cluster, browser, directory)
    row = f"#directories [data-key={json.dumps(directory)}]"
    shards, nodes = browser.get_texts(f"{row} .ids")
    assert "2" in shards.split(", ") and str(leader) in nodes.split(", ")
    browser.find_element(row).click()
    assert browser.get_texts("#shards .related[data-key='2'] td")[:2] == ["2", f"node {leader}"]
    assert browser.get_texts(f"#nodes .related[data-key='{leader}']")
    tile = browser.find_element("#shard-map [data-shard='2']:not(.dimmed)")
    assert f"leader: node {leader}" in tile.get_attribute("data-tooltip")


def test_refresh_keeps_the_selection(cluster: LocalCluster, browser: Browser,
                                     directory: str) -> None:
    cluster.run("admin", "split", directory, "--fragments", 3)
    browser.open_dashboard(cluster)
    tile = f"#shard-map .partition[data-zoom={json.dumps(directory)}]"
    wait_until(lambda: len(browser.get_texts(tile)) == 3, "the tiles of the fragments")
    browser.find_element(tile).click()
    browser.find_element("#shards [data-key='3']").click()
    selected_text = browser.driver.execute_script("""
        getSelection().selectAllChildren(document.querySelector("#events td.long"));
        return getSelection().toString();""")
    cluster.run("admin", "split", directory, "--fragments", 6)
    wait_until(lambda: f'"{directory}" into 6 fragments' in browser.get_texts("#events td"),
               "the new event")
    browser.wait_for_refresh()
    assert browser.get_text("#breadcrumbs") == f"{directory}/"
    assert browser.get_text("#shards .selected:focus td") == "3"
    assert browser.driver.execute_script("return getSelection().toString()") == selected_text != ""


def test_every_event_can_be_reached_and_filtered(create_cluster: Any, browser: Browser) -> None:
    cluster = create_cluster(node_count=1)
    for state in ["off", "on"] * 140:  # More than one reply of the controller holds.
        cluster.run("admin", "balancer", state)
    expected_kinds = [event["kind"] for event in cluster.run_json("admin", "events")][::-1]
    browser.open_dashboard(cluster)
    kinds = browser.get_texts("#events td:nth-child(2)")
    while browser.find_element("#older-events").is_enabled():
        browser.find_element("#older-events").click()
        browser.wait_for_refresh()
        kinds += browser.get_texts("#events td:nth-child(2)")
    assert kinds[-len(expected_kinds):] == expected_kinds
    assert re.fullmatch(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d", browser.get_text("#events td"))

    oldest_kind = kinds[-1]
    browser.find_element(f"#event-kind [value={oldest_kind}]").click()
    browser.wait_for_refresh()
    assert set(browser.get_texts("#events td:nth-child(2)")) == {oldest_kind}
    browser.find_element("#event-kind [value='']").click()
    browser.find_element("#event-filter").send_keys(oldest_kind.upper())
    assert set(browser.get_texts("#events td:nth-child(2)")) == {oldest_kind}
    browser.find_element("#event-filter").send_keys(" 1999-")
    assert browser.get_text("#event-range") == "0–0 of 0"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_page_reports_stale_data_and_recovers(create_cluster: Any, browser: Browser,
                                              signal_number: int) -> None:
    cluster = create_cluster(node_count=1)
    browser.open_dashboard(cluster)
    pid = cluster.get_node_pid(1)
    os.kill(pid, signal_number)
    # The page's own timers fire in order, so a busy host does not change the result.
    assert browser.driver.execute_async_script(
        "setTimeout(() => arguments[0](document.getElementById('state').textContent), 3000)"
    ).startswith("stale since ")
    cluster.start()
    wait_until(lambda: browser.get_text("#state") == "serving", "the recovery of the page")
    assert browser.get_texts("body.stale") == []


def test_long_names_and_narrow_windows_keep_the_layout(cluster: LocalCluster, browser: Browser,
                                                       directory: str) -> None:
    path = directory + f"/{'W' * 255}" * 12
    browser.open_dashboard(cluster)
    create_hot_directory(cluster, browser, path)
    tile = f"#shard-map [data-zoom={json.dumps(path)}]"
    wait_until(lambda: browser.get_texts(tile), "the tile of the directory")
    browser.find_element(tile).click()
    for width in (1600, 800, 340):
        browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False})
        browser.wait_for_refresh()
        assert browser.driver.execute_script("""
            return [...document.querySelectorAll("html, header, section, h2, #totals div")]
              .filter((element) => element.scrollWidth > element.clientWidth)
              .map((element) => element.outerHTML.slice(0, 80));""") == []
        assert browser.find_element("h2").size["height"] < 150
        assert browser.find_element("#events td.long").size["width"] > 100


def test_browser_shows_hostile_names_as_text(create_cluster: Any, browser: Browser) -> None:
    cluster = create_cluster()
    cluster.run("admin", "balancer", "off")
    for name in HOSTILE_NAMES:
        cluster.run("mkdir", f"/{name}")
        cluster.run("admin", "migrate", f"/{name}", "--to", 2)
    wait_until(lambda: sum(event["kind"] == "migrate" for event in
                           fetch_dashboard_data(cluster)["events"]) == len(HOSTILE_NAMES), "events")
    browser.open_dashboard(cluster)
    assert browser.get_text("#state") == "serving"
    for expected_text in HOSTILE_NAMES.values():
        assert expected_text in browser.get_texts("#shard-map div")
        assert expected_text in browser.get_texts("#heat-map div")
        assert f'"/{expected_text}" to shard 2' in browser.get_texts("#events td")
    assert browser.get_texts("#nodes td").count("up") == cluster.node_count
    assert len(browser.get_texts("script")) == 1
    assert browser.get_texts("img, svg") == []
    assert "onerror" not in fetch_page(cluster, "/metrics")[1]


def test_totals_are_marked_partial_without_leaders(create_cluster: Any, browser: Browser) -> None:
    cluster = create_cluster()
    assert not cluster.get_status()["counters"]["partial"]
    assert not cluster.run_json("top")["partial"]
    cluster.stop_nodes(2, 3)
    wait_until(lambda: not any(shard["leader"] for shard in
                               fetch_dashboard_data(cluster)["shards"]), "loss of every leader")

    status, top, data = cluster.get_status(), cluster.run_json("top"), fetch_dashboard_data(cluster)
    assert status["counters"]["partial"] and top["partial"] and data["partial_counters"]
    for document in (status, top, data):
        assert [shard["entry_count"] for shard in document["shards"]] == [None] * 3
    for document in (top, data):
        assert [partition["entry_count"] for partition in document["partitions"]] == [None]
    for document in (status, data):
        assert [node["resident_bytes"] is None for node in document["nodes"]] == [False, True, True]
    assert "partial totals: at least 0 splits" in cluster.run("status").stdout
    assert "omit 2 nodes" in cluster.run("top").stdout
    assert "\nridgeway_shards 3\n" in fetch_page(cluster, "/metrics")[1]
    browser.open_dashboard(cluster)
    totals = dict(zip(browser.get_texts("#totals dt"), browser.get_texts("#totals dd")))
    for name in ("Lookups/s", "Entries", "Migrations"):
        assert totals[name] == "≥ 0"
    assert browser.get_texts("#shards td:nth-child(2)") == ["none"] * 3
    assert "GiB" not in browser.get_text("#nodes [data-key='2']")
    assert wait_until(lambda: "incomplete" in browser.get_text("#event-range"), "the note", 30)


def test_tree_removals_do_not_displace_other_events(create_cluster: Any, browser: Browser) -> None:
    cluster = create_cluster(node_count=1)
    client = ridgeway.Client(cluster.config_path)
    client.mkdir("/split")
    cluster.run("admin", "split", "/split", "--fragments", 2)
    browser.open_dashboard(cluster)

    def remove_tree(index: int) -> None:
        client.mkdir(f"/{index}")
        client.remove_tree(f"/{index}", permanent=True)

    def is_history_full() -> bool:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(remove_tree, range(500)))
        return bool(browser.get_text("#event-range").endswith(" of 4096"))

    for _ in range(2):
        wait_until(is_history_full, "4,096 events", timeout_s=300)
    for _ in range(2):  # The page's own history, and then the node's.
        browser.wait_for_refresh()
        browser.wait_for_refresh()
        assert "split" in browser.get_texts("#event-kind option")
        browser.driver.refresh()


def test_open_page_drops_the_events_of_a_former_cluster(create_cluster: Any,
                                                        browser: Browser) -> None:
    cluster = create_cluster(node_count=1)
    cluster.run("admin", "split", "/", "--fragments", 2)
    browser.open_dashboard(cluster)
    wait_until(lambda: "split" in browser.get_texts("#event-kind option"), "the event")
    cluster.stop()
    shutil.rmtree(cluster.directory)
    cluster.start()
    browser.open_dashboard(cluster)
    assert wait_until(lambda: "split" not in browser.get_texts("#event-kind option"),
                      "the new cluster's events", timeout_s=30)


def test_directory_highlights_only_its_tiles_and_a_tooltip_follows_the_data(
        cluster: LocalCluster, browser: Browser, directory: str) -> None:
    browser.open_dashboard(cluster)
    tiles = {name: f"#shard-map .partition[data-zoom='{directory}/{name}']" for name in "ab"}
    for name in tiles:
        create_hot_directory(cluster, browser, f"{directory}/{name}")
    assert wait_until(lambda: browser.driver.execute_script("""
        const tiles = arguments[1].map((selector) => document.querySelector(selector));
        if (tiles.includes(null)) return null;
        document.querySelector(`#directories [data-key='${arguments[0]}']`).click();
        return tiles.map((tile) => tile.classList.contains("dimmed"));
        """, f"{directory}/b", list(tiles.values())), "both tiles") == [True, False]

    webdriver.ActionChains(browser.driver).move_to_element(browser.find_element("#state")).perform()
    browser.driver.execute_script("document.getElementById('state').dataset.tooltip = 'changed'")
    browser.wait_for_refresh()
    assert browser.get_text("#tooltip") == "changed"
