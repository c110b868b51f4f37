"""A process with at most one open file, which makes the system calls that its parent requests."""

import ctypes
import errno
import fcntl
import mmap
import os
import pickle
import subprocess
import sys

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
LIBC.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def map_file(descriptor, size):
    """Returns an address. The module mmap would duplicate the descriptor, and later close that."""
    address = LIBC.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                        descriptor, 0)
    assert address != ctypes.c_void_p(-1).value, os.strerror(ctypes.get_errno())
    return address


def write_mapping(descriptor, data, offset):
    address = map_file(descriptor, offset + len(data))
    ctypes.memmove(address + offset, data, len(data))
    LIBC.munmap(address, offset + len(data))


def run_child(descriptor):
    """The child's exit closes its copy of the descriptor."""
    os.waitpid(os.fork() or os._exit(0), 0)


def serve_calls():
    functions = {"flock": fcntl.flock, "lockf": fcntl.lockf, "fcntl": fcntl.fcntl,
                 "write_mapping": write_mapping, "run_child": run_child}
    descriptor = None
    while sys.stdin.buffer.peek():
        name, *arguments = pickle.load(sys.stdin.buffer)
        try:
            if name == "open":
                descriptor, result = os.open(*arguments), None
            else:
                result = (functions.get(name) or getattr(os, name))(descriptor, *arguments)
        except OSError as error:
            result = errno.errorcode[error.errno]
        pickle.dump(result, sys.stdout.buffer)
        sys.stdout.flush()


class FileProcess:
    """Each call but "open" gets the descriptor as its first argument. An error returns its name."""

    def __init__(self):
        self.process = subprocess.Popen([sys.executable, "-S", __file__], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill()

    def start_call(self, *call):
        pickle.dump(call, self.process.stdin)
        self.process.stdin.flush()

    def get_result(self):
        return pickle.load(self.process.stdout)

    def run_call(self, *call):
        self.start_call(*call)
        return self.get_result()

    def kill(self):
        with self.process:
            self.process.kill()


if __name__ == "__main__":
    serve_calls()
