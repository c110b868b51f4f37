#pragma once

#include <cstdint>

// A program that restores a copy over a file keeps its inode and its birth time. But it truncates
// the file, which frees the blocks beyond its end. So a block that is allocated there, at an
// arbitrary offset, marks the original. Unlike the change time, it is not affected by chown, chmod
// or a new link. The change time is used only on a file system that cannot show that block.
namespace ridgeway {

// Durably marks the open file `descriptor`, unless it has a mark. A full disk leaves it unmarked.
// Has no effect if UsesChangeTimeAsMark: on FUSE, only a write makes both times equal.
void SetOriginalMark(int descriptor);

// Returns a value that is constant from SetOriginalMark until the file is truncated or overwritten
// with a copy.
int64_t ReadOriginalMark(int descriptor);

bool UsesChangeTimeAsMark(int descriptor);

// True on ext4, which truncates a file after a write that extends it has failed or was cut short.
// The caller must then extend the file before such a write.
bool CanFailedWriteRemoveMark(int descriptor);

}  // namespace ridgeway
