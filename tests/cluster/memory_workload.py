"""Random operations of every kind whose memory on a node grows with its input."""

import contextlib
import errno
import random

FILES_PER_DIRECTORY = 2000
WIDE_FILE_COUNT = 100
LONG_PATH = "/long" + ("/" + "x" * 250) * 15


def is_no_space(result):
    return isinstance(result, OSError) and result.errno == errno.ENOSPC


def format_name(index):
    return f"{index * 0x9E3779B97F4A7C15F39CC061 % 2**96:024x}"


class MemoryWorkload:
    """The operations of one thread. All threads share the list `directories`."""

    def __init__(self, cluster, client, directories, seed):
        self.cluster = cluster
        self.client = client
        self.directories = directories
        self.random = random.Random(seed)

    def run_random_operation(self):
        """Returns the name of the operation, which may have failed."""
        weights = {
            self.create_directory: 8, self.create_wide_files: 2, self.create_subdirectories: 1,
            self.update_random_files: 6, self.widen_attributes: 3, self.update_wide_files: 2,
            self.delete_random_files: 1, self.rename_files: 1, self.rename_directory: 1,
            self.remove_directory: 3, self.restore_tree: 1, self.rename_partitions: 0.3,
            self.read_entries: 2, self.set_quota: 0.5, self.collect_garbage: 2,
            self.run_admin_command: 1}
        [operation] = self.random.choices(list(weights), list(weights.values()))
        with contextlib.suppress(OSError):
            operation()
        return operation.__name__

    def choose_shard(self):
        return self.random.choice(self.cluster.get_node_numbers())

    def generate_directory_path(self):
        return f"/shard-{self.choose_shard()}/{self.random.getrandbits(48):x}"

    def generate_locations(self, count, object_bit_count=40):
        return [(self.random.randrange(900), self.random.getrandbits(object_bit_count))
                for _ in range(count)]

    def choose_files(self, count):
        return [f"{directory}/{format_name(self.random.randrange(FILES_PER_DIRECTORY))}"
                for directory in self.random.choices(list(self.directories), k=count)]

    def choose_directory(self):
        return self.random.choice(list(self.directories))

    def forget_directory(self, directory):
        with contextlib.suppress(ValueError):
            if len(self.directories) > 10:
                self.directories.remove(directory)

    def create_files(self, file_count, locations):
        """Returns the new directory, or raises the first no_space."""
        directory = self.generate_directory_path()
        self.client.mkdir(directory)
        self.directories.append(directory)
        for result in self.client.create_many(
                (f"{directory}/{format_name(index)}", 0, locations) for index in range(file_count)):
            if is_no_space(result):
                raise result
        return directory

    def create_directory(self):
        self.create_files(FILES_PER_DIRECTORY, self.generate_locations(24))

    def create_wide_files(self):
        return self.create_files(WIDE_FILE_COUNT, self.generate_locations(1000))

    def create_subdirectories(self):
        directory = self.choose_directory()
        for index in range(20):
            self.client.mkdir(f"{directory}/{index}" + "/d" * 10, parents=True, exist_ok=True)

    def update_random_files(self):
        change = {"locations": self.generate_locations(24)}
        self.client.update_many((path, change) for path in self.choose_files(20_000))

    def widen_attributes(self):
        change = self.random.choice([{"locations": self.generate_locations(24, 64)},
                                     {"size": 2**45, "mtime_ns": self.random.getrandbits(62)}])
        self.client.update_many((path, change) for path in self.choose_files(20_000))

    def update_wide_files(self):
        change = {"locations": self.generate_locations(1000)}
        self.client.update_many((f"/wide/{format_name(index % WIDE_FILE_COUNT)}", change)
                                for index in range(500))

    def delete_random_files(self):
        self.client.delete_many(self.choose_files(5000))

    def rename_files(self):
        name_length = self.random.choice([24, 250])
        for path in self.choose_files(50):
            name = self.random.randbytes(name_length // 2).hex()
            with contextlib.suppress(FileNotFoundError):
                self.client.rename(path, f"{self.choose_directory()}/{name}")

    def rename_directory(self):
        source, destination = self.choose_directory(), self.generate_directory_path()
        self.client.rename(source, destination)
        self.directories.append(destination)
        self.forget_directory(source)

    def remove_directory(self):
        directory = self.choose_directory()
        self.forget_directory(directory)
        self.client.remove_tree(directory, permanent=self.random.random() < 0.5)

    def restore_tree(self):
        for tree in self.client.list_trash()[-1:]:
            destination = self.generate_directory_path()
            self.client.restore_trash(tree.id, destination)
            self.directories.append(destination)

    def rename_partitions(self):
        try:
            self.client.rename("/fragments", f"{LONG_PATH}/fragments")
        except FileNotFoundError:
            self.client.rename(f"{LONG_PATH}/fragments", "/fragments")

    def read_entries(self):
        self.client.lookup_many(self.choose_files(10_000))
        self.client.lookup_many(f"/wide/{format_name(index % WIDE_FILE_COUNT)}"
                                for index in range(500))
        self.client.get_disk_usage(f"/shard-{self.choose_shard()}")

    def set_quota(self):
        self.client.set_quota(self.choose_directory(), entries=10**9)

    def collect_garbage(self):
        for _ in range(5):
            self.client.acknowledge_garbage(self.client.read_garbage(100_000))

    def run_admin_command(self):
        arguments = self.random.choice([
            ["admin", "check"],
            ["backup", self.cluster.directory / f"backup-{id(self)}"],
            ["admin", "migrate", self.choose_directory(), "--to", self.choose_shard()],
            ["admin", "migrate", f"/shard-{self.choose_shard()}", "--to", self.choose_shard()],
            ["admin", "split", self.choose_directory(), "--fragments", 4],
            ["admin", "balancer", self.random.choice(["on", "off"])],
            ["garbage", self.random.choice(["enable", "disable", "disable"])]])
        self.cluster.run(*arguments, "--timeout", 5, expected_status=None)
