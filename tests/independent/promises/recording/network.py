"""Network partitions, in a network namespace that this module creates."""

import ctypes
import fcntl
import os
import re
import socket
import struct
import subprocess
from typing import Iterable

BASE_PORT = 29000
BASE_GROUP_ID = 62000
READER = 100  # The source of a link from the processes that called join_reader_group.
CLONE_NEWNET = 0x40000000
SIOCSIFFLAGS = 0x8914
IFF_UP = 1
# In the clear header of a datagram: the type of a bundle's fragment, and the peers' destination.
PEER_BUNDLE_MATCH = "@th,72,8 4 @th,96,32 0xfefefefe"


def get_node_port(node: int) -> int:
    return BASE_PORT + 2 * (node - 1)


def join_reader_group() -> None:
    """Marks the packets of the sockets that this process opens from now on as READER's."""
    os.setgid(BASE_GROUP_ID + READER)


def count_peer_bundles() -> int:
    """No metric counts them, so the kernel does, from the first call on."""
    rule = f"meta l4proto udp {PEER_BUNDLE_MATCH} counter name bundles"
    script = ["table ip counters {", "counter bundles {}", "chain input {",
              "type filter hook input priority 1", "}", "}", "flush chain ip counters input",
              f"add rule ip counters input {rule}", ""]
    subprocess.run(["nft", "-f", "-"], input="\n".join(script), text=True, check=True)
    listing = subprocess.check_output(["nft", "list counter ip counters bundles"], text=True)
    return int(re.findall(r"packets (\d+)", listing)[0])


class PrivateNetwork:
    """Moves this process into a new network namespace, so no rule can affect the host.

    Node N must run with the group id BASE_GROUP_ID + N, which identifies its packets. They are
    marked on output and dropped on input, so that the sender gets no error.
    """

    def __init__(self, node_count: int) -> None:
        self._marking_rules = [f"meta skgid {BASE_GROUP_ID + node} meta mark set {node}"
                               for node in (*range(1, node_count + 1), READER)]
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            code = ctypes.get_errno()
            raise OSError(code, f"unshare(CLONE_NEWNET), which needs root: {os.strerror(code)}")
        with socket.socket() as control_socket:
            fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))

    def block_links(self, links: Iterable[tuple[int, int]]) -> None:
        """Drops what each (source, destination) pair's source sends to the destination's port."""
        self._replace_rules([f"meta mark {source} th dport {get_node_port(destination)} drop"
                             for source, destination in links])

    def isolate_node(self, node: int) -> None:
        """Drops all packets from and to `node`, those of clients included."""
        self._replace_rules([f"meta mark {node} drop", f"th dport {get_node_port(node)} drop"])

    def drop_datagrams(self, percent: int) -> None:
        self._replace_rules([f"meta l4proto udp numgen random mod 100 < {percent} drop"])

    def drop_packets_of_node(self, node: int, percent: int) -> None:
        self._replace_rules([f"{selector} numgen random mod 100 < {percent} drop" for selector
                             in (f"meta mark {node}", f"th dport {get_node_port(node)}")])

    def drop_reply_datagrams(self) -> None:
        self._replace_rules(["meta l4proto udp meta mark != 0 drop"])

    def remove_rules(self) -> None:
        self._replace_rules([])

    def _replace_rules(self, input_rules: list[str]) -> None:
        script = ["table ip faults", "delete table ip faults", "table ip faults {",
                  "chain output {", "type filter hook output priority 0",
                  *self._marking_rules, "}",
                  "chain input {", "type filter hook input priority 0", *input_rules, "}", "}", ""]
        subprocess.run(["nft", "-f", "-"], input="\n".join(script), text=True, check=True)
