/*
 * Preloaded into a member, this records what each sync has made durable, for VolatileDisk.
 * $SYNCED/INODE holds a file's bytes, or a line "INODE NAME" for each entry of a folder, with a
 * slash after a folder's name. Without $SYNCED a sync does nothing.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

/* A link keeps the inode's number from passing to another file. It may exist already. */
static void pin(int folder, const char *name, unsigned long inode) {
  char link[PATH_MAX];
  snprintf(link, sizeof link, "%s/%lu.pin", getenv("SYNCED"), inode);
  (void)!linkat(folder, name, AT_FDCWD, link, AT_SYMLINK_FOLLOW);
}

static void list_folder(const char *path, FILE *out) {
  DIR *folder = opendir(path);
  for (struct dirent *entry; (entry = readdir(folder));) {
    struct stat status;
    if (entry->d_name[0] != '.' && !fstatat(dirfd(folder), entry->d_name, &status, 0)) {
      pin(dirfd(folder), entry->d_name, status.st_ino);
      fprintf(out, "%lu %s%s\n", status.st_ino, entry->d_name, S_ISDIR(status.st_mode) ? "/" : "");
    }
  }
  closedir(folder);
}

static void copy_file(const char *path, FILE *out) {
  char block[8192];
  FILE *in = fopen(path, "r");
  for (size_t length; (length = fread(block, 1, sizeof block, in));) {
    fwrite(block, 1, length, out);
  }
  fclose(in);
}

int fsync(int fd) {
  const char *synced = getenv("SYNCED");
  char path[PATH_MAX], draft[PATH_MAX], record[PATH_MAX];
  struct stat status;
  if (!synced || fstat(fd, &status)) {
    return 0;
  }
  snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
  snprintf(draft, sizeof draft, "%s/%d.draft", synced, gettid());
  snprintf(record, sizeof record, "%s/%lu", synced, status.st_ino);
  FILE *out = fopen(draft, "w");
  if (S_ISDIR(status.st_mode)) {
    list_folder(path, out);
  } else {
    pin(AT_FDCWD, path, status.st_ino);
    copy_file(path, out);
  }
  fclose(out);
  usleep(2000);
  return rename(draft, record);
}

int fdatasync(int fd) { return fsync(fd); }
