# Libraries that look for other files

**Problem.** Given a file object, a library that needs another file returns wrong data with status 0. The first checks looked for
h5py's and tifffile's names in the caller's stack frames, so a rename would have removed them silently, and they missed three cases.

| Library | What it does | What the handle sees |
| --- | --- | --- |
| h5py 3.16, link or virtual dataset | Opens the same file object again, and reads the wrong dataset | A second open: 3 seeks to the end, then 8 bytes at offset 0 |
| h5py 3.10, external link | Opens the target by path, in the working directory | No call at all |
| Both, external raw data | The same | The object header and a local heap |
| tifffile | Uses zeros unless `fileno` succeeds | `fileno` |
| MNE 1.14 | If `name` does not exist, takes the next part from the working directory's parent | `name` |

| Option | Kept | Why |
| --- | --- | --- |
| Make the links work | No | h5py's driver drops the target's name, and a name that exists needs a mount |
| Refuse every file that has a reference | Only for links before h5py 3.12 | Most reads of such files need no other file |
| Find the references in the bytes that HDF5 reads | Yes | The file format is stable. It searches 512 bytes of most reads |
| Tell `h5py.File` from a link by a call of `repr` | No | `print(handle)` before the link would hide it |
| Tell it by `repr(handle).encode("ASCII", "replace")` | Yes | If h5py changes that, a second open is refused, and no link is missed |
| Parse OME-XML and Micro-Manager's index | No | tifffile's public `series`, on a second file object, shows whether it asks for a descriptor |
| Search a FIF file's last MiB for the reference when `name` is read | Yes | MNE swallows that error, so the handle repeats it at the next read |

A URL is a relative path to `os.path`, so the name is now below `/proc/pinch`, which nobody can create.
