"""Applies seeded random operations to a directory tree, and prints every result.

Usage: file_operations.py ROOT SEED COUNT. Two trees that start equal must give the same output.
"""

import hashlib
import mmap
import os
import random
import shutil
import stat
import sys

NAMES = ["a", "b", "c", "d", "é\udcff"]


def describe_tree(root):
    for name in sorted(os.listdir(root)):
        path = f"{root}/{name}"
        status = os.lstat(path)
        if stat.S_ISDIR(status.st_mode):
            yield path, list(describe_tree(path))
        elif stat.S_ISLNK(status.st_mode):
            yield path, os.readlink(path)
        else:
            with open(path, "rb") as file:
                yield path, status.st_size, status.st_mode, hashlib.md5(file.read()).hexdigest()


def choose_path(generator):
    return "/".join(generator.choices(NAMES, k=generator.choice([1, 1, 2, 2, 3])))


def use_descriptor(generator, descriptor):
    size = os.fstat(descriptor).st_size
    offset = generator.randrange(size + 5000)
    data = generator.randbytes(generator.choice([1, 100, 4096, 70_000, 300_000]))
    match generator.choice(["read", "read", "write", "write", "map", "truncate", "sync"]):
        case "read":
            return size, hashlib.md5(os.pread(descriptor, len(data), offset)).hexdigest()
        case "write":
            return os.pwrite(descriptor, data, offset)
        case "map" if offset < size:
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[offset : offset + len(data)] = data[: size - offset]
                return hashlib.md5(mapping).hexdigest(), os.pread(descriptor, 8, offset)
        case "truncate":
            return os.ftruncate(descriptor, offset)
        case "sync":
            return os.fsync(descriptor)


def apply_operation(generator, descriptors):
    path, other_path = choose_path(generator), choose_path(generator)
    weights = {"open": 8, "use": 12, "rename": 5, "mkdir": 2, "unlink": 1, "rmdir": 1, "chmod": 1, "list": 1}
    weights |= {"link": 0.5, "symlink": 0.3, "rmtree": 0.2}
    match generator.choices(list(weights), list(weights.values()))[0]:
        case "open":
            flags = generator.choice([os.O_RDONLY, *[os.O_RDWR] * 5, os.O_RDWR | os.O_APPEND])
            flags |= generator.choice([0, 0, 0, 0, os.O_CREAT, os.O_CREAT | os.O_TRUNC])
            if not os.path.isdir(path):
                descriptors.append(os.open(path, flags, 0o644))
            if len(descriptors) > 4:
                os.close(descriptors.pop(0))
        case "use" if descriptors:
            return use_descriptor(generator, generator.choice(descriptors))
        case "rename":
            os.rename(path, other_path)
        case "mkdir":
            os.mkdir(path)
        case "unlink":
            os.unlink(path)
        case "rmdir":
            os.rmdir(path)
        case "chmod" if os.path.isfile(path):
            os.chmod(path, generator.choice([0o600, 0o755]))
        case "list":
            return sorted(os.listdir(path))
        case "link" if not os.path.lexists(path):  # Files of the version cannot be linked.
            with open(path, "xb") as file:
                file.write(b"linked")
            os.link(path, other_path)
        case "symlink":
            os.symlink(generator.choice(NAMES), path)
        case "rmtree":
            shutil.rmtree(path)


def main(root, seed, count):
    os.chdir(root)
    generator, descriptors = random.Random(seed), []
    print(ascii(list(describe_tree("."))))
    for index in range(int(count)):
        try:
            result = apply_operation(generator, descriptors)
        except OSError as error:
            result = error.strerror
        print(index, ascii(result))
    print(ascii(list(describe_tree("."))))


if __name__ == "__main__":
    main(*sys.argv[1:])
