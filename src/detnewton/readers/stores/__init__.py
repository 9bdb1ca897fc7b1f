"""The bytes of files on local disks and in object stores."""
