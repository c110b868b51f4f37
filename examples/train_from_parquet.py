#!/usr/bin/env python3
"""Writes a Parquet dataset with pyarrow, and trains a PyTorch model on it, all through fsspec."""

from __future__ import annotations

import argparse

import fsspec
import pyarrow
import pyarrow.dataset
import pyarrow.parquet
import torch
from torch.utils.data import DataLoader, Dataset

from ridgeway.fsspec import RidgewayFileSystem

ROWS_PER_FILE = 1000


class ParquetFiles(Dataset):
    """One item for each file. A worker process gets its own connection from the file system."""

    def __init__(self, file_system: fsspec.AbstractFileSystem, directory: str) -> None:
        self._file_system = file_system
        self._paths = file_system.glob(f"{directory}/*.parquet")

    def __len__(self) -> int:
        return len(self._paths)

    def __getitem__(self, index: int) -> tuple[torch.Tensor, torch.Tensor]:
        with self._file_system.open(self._paths[index]) as file:
            columns = pyarrow.parquet.ParquetFile(file).read(use_threads=False).to_pydict()
        return torch.tensor(columns["x"]).unsqueeze(1), torch.tensor(columns["y"]).unsqueeze(1)


def write_dataset(file_system: fsspec.AbstractFileSystem, directory: str, file_count: int) -> None:
    """Samples y = 3x + 1."""
    for index in range(file_count):
        inputs = torch.randn(ROWS_PER_FILE)
        table = pyarrow.table({"x": inputs.tolist(), "y": (3 * inputs + 1).tolist()})
        pyarrow.parquet.write_table(table, f"{directory}/{index}.parquet", filesystem=file_system)


def train_model(loader: DataLoader) -> torch.nn.Linear:
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.2)
    for inputs, targets in loader:
        optimizer.zero_grad()
        torch.nn.functional.mse_loss(model(inputs), targets).backward()
        optimizer.step()
    return model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a new directory for the dataset")
    parser.add_argument("--object-store", required=True, help="an fsspec URL or a local directory")
    parser.add_argument("--config", help="client.toml; default: $RIDGEWAY_CONFIG")
    parser.add_argument("--files", type=int, default=32)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()

    file_system = RidgewayFileSystem(arguments.config, object_store=arguments.object_store)
    file_system.mkdir(arguments.directory)
    write_dataset(file_system, arguments.directory, arguments.files)
    row_count = pyarrow.dataset.dataset(arguments.directory, filesystem=file_system).count_rows()
    model = train_model(DataLoader(ParquetFiles(file_system, arguments.directory), batch_size=None,
                                   shuffle=True, num_workers=arguments.workers))
    print(f"learned y = {model.weight.item():.2f}x + {model.bias.item():.2f} from {row_count} rows")


if __name__ == "__main__":
    main()
