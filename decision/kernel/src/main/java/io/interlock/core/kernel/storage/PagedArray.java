package io.interlock.core.kernel.storage;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A fixed-length array in a radix tree of three levels: a root, directories and pages of type {@code P}. A copy shares the
 * whole tree. The first write to a page after a copy clones that page and its path, so no shared node ever changes.
 *
 * <p>An instance belongs to one thread. One that is not written after its creation as a copy is immutable: after a safe
 * publication, any thread may read it, copy it, and {@link #moveTo move to} it.
 */
@SuppressWarnings("ReferenceEquality") // Identity shows which nodes are shared.
abstract class PagedArray<P> {
    private static final int DIRECTORY_SHIFT = 6;
    private static final int DIRECTORY_SIZE = 1 << DIRECTORY_SHIFT;

    private final int pageShift;
    private final Object[][] blankRoot;
    private Object[][] root;

    /** The root at the last copy. This instance owns exactly the nodes that differ from those in this tree. */
    private Object[][] sharedRoot;

    /** Creates an array of at least {@code length} elements, in which every page is {@code blankPage}. */
    PagedArray(int length, int pageShift, P blankPage) {
        this.pageShift = pageShift;
        Object[] blankDirectory = new Object[DIRECTORY_SIZE];
        Arrays.fill(blankDirectory, blankPage);
        root = new Object[Math.ceilDiv(length, DIRECTORY_SIZE << pageShift)][];
        Arrays.fill(root, blankDirectory);
        blankRoot = root;
        sharedRoot = root;
    }

    PagedArray(PagedArray<P> original) {
        pageShift = original.pageShift;
        blankRoot = original.blankRoot;
        root = original.shareRoot();
        sharedRoot = root;
    }

    abstract P clonePage(P page);

    /** Returns the first offset from {@code start} at which the pages differ, or -1. */
    abstract int findMismatch(P page, P otherPage, int start);

    /** Makes this array a copy of {@code target}, which must have the same length. */
    public final void moveTo(PagedArray<P> target) {
        root = target.shareRoot();
        sharedRoot = root;
    }

    /**
     * Passes each index at which {@code other} differs to {@code action}, in ascending order. It skips shared pages. Null
     * stands for a blank array.
     */
    public final void forEachDifference(@Nullable PagedArray<P> other, IntConsumer action) {
        compareTrees(other == null ? blankRoot : other.root, action);
    }

    /** Passes each index whose element is neither zero nor null to {@code action}, in ascending order. */
    public final void forEachNonBlank(IntConsumer action) {
        compareTrees(blankRoot, action);
    }

    @SuppressWarnings("unchecked")
    private void compareTrees(Object[][] otherRoot, IntConsumer action) {
        for (int directory = 0; root != otherRoot && directory < root.length; directory++) {
            Object[] pages = root[directory];
            Object[] otherPages = otherRoot[directory];
            for (int slot = 0; pages != otherPages && slot < DIRECTORY_SIZE; slot++) {
                if (pages[slot] != otherPages[slot]) {
                    int firstIndex = ((directory << DIRECTORY_SHIFT) + slot) << pageShift;
                    int offset = -1;
                    while ((offset = findMismatch((P) pages[slot], (P) otherPages[slot], offset + 1)) >= 0) {
                        action.accept(firstIndex + offset);
                    }
                }
            }
        }
    }

    /** Returns true only if both arrays are equal, because neither was written since one became a copy of the other. */
    final boolean sharesRoot(PagedArray<P> other) {
        return root == other.root;
    }

    /** The caller must not write to the result. */
    @SuppressWarnings("unchecked")
    final P getPage(int pageIndex) {
        return (P) root[pageIndex >> DIRECTORY_SHIFT][pageIndex & (DIRECTORY_SIZE - 1)];
    }

    final P getWritablePage(int pageIndex) {
        int directory = pageIndex >> DIRECTORY_SHIFT;
        int slot = pageIndex & (DIRECTORY_SIZE - 1);
        if (root == sharedRoot) {
            root = root.clone();
        }
        if (root[directory] == sharedRoot[directory]) {
            root[directory] = root[directory].clone();
        }
        if (root[directory][slot] == sharedRoot[directory][slot]) {
            root[directory][slot] = clonePage(getPage(pageIndex));
        }
        return getPage(pageIndex);
    }

    /** Gives up the ownership of all nodes. It writes no field of an immutable instance. */
    private Object[][] shareRoot() {
        if (sharedRoot != root) {
            sharedRoot = root;
        }
        return root;
    }
}
